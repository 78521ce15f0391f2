// Package bench is an open-loop load generator for the tenant API that checks every answer.
package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

const (
	maxValueBytes      = body.MaxSize
	maxListLimit       = 1000
	maxKeyCount        = 1 << 30
	maxDerivedKeyCount = min(1<<40, math.MaxInt)
	maxTTLSeconds      = 1 << 30
)

// operation is one kind of request in a workload's mix.
type operation uint8

const (
	operationGet operation = iota
	operationGetMissing
	operationPut
	operationPutNew
	operationDelete
	operationList
	operationCount
)

var operationNames = [operationCount]string{"get", "get_missing", "put", "put_new", "delete", "list"}

const (
	patternFlat       = "flat"
	patternPath       = "path"
	patternSequential = "sequential"
	allOperations     = "all"
)

// Workload describes a data set and its traffic. workloads/README.md defines the fields.
type Workload struct {
	Name              string             `json:"name"`
	Seed              uint64             `json:"seed"`
	TenantCount       int                `json:"tenant_count"`
	TenantZipf        float64            `json:"tenant_zipf"`
	KeyCount          int                `json:"key_count"`
	KeyZipf           float64            `json:"key_zipf"`
	KeyPattern        string             `json:"key_pattern"`
	HasDerivedValues  bool               `json:"derived_values,omitempty"`
	Mix               map[string]float64 `json:"mix"`
	ValueSizes        []SizeBucket       `json:"value_sizes"`
	DuplicateFraction float64            `json:"duplicate_fraction"`
	TTLFraction       float64            `json:"ttl_fraction"`
	TTLSeconds        []int              `json:"ttl_seconds"`
	ListLimit         int                `json:"list_limit"`
	Bursts            []Burst            `json:"bursts"`
}

// SizeBucket is a weighted range of value sizes, log-uniform within the range.
type SizeBucket struct {
	Weight   float64 `json:"weight"`
	MinBytes int     `json:"min_bytes"`
	MaxBytes int     `json:"max_bytes"`
}

// Burst multiplies the rate of one operation, or of all, for a part of a measurement.
type Burst struct {
	AtFraction     float64 `json:"at_fraction"`
	LengthFraction float64 `json:"length_fraction"`
	RateMultiplier float64 `json:"rate_multiplier"`
	Operation      string  `json:"operation"`
}

// LoadWorkload reads and validates a workload file.
func LoadWorkload(path string) (*Workload, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	workload := &Workload{KeyPattern: patternFlat, ListLimit: maxListLimit}
	if err = decoder.Decode(workload); err == nil {
		err = workload.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

func (w *Workload) validate() error {
	keyLimit := maxKeyCount
	if w.HasDerivedValues {
		keyLimit = maxDerivedKeyCount
	}
	return errors.Join(
		checkRange("tenant_count", w.TenantCount, 1, maxKeyCount),
		checkRange("key_count", w.KeyCount, w.TenantCount, keyLimit),
		checkRange("tenant_zipf", w.TenantZipf, 0, 10),
		checkRange("key_zipf", w.KeyZipf, 0, 10),
		checkChoice("key_pattern", w.KeyPattern, patternFlat, patternPath, patternSequential),
		checkRange("duplicate_fraction", w.DuplicateFraction, 0, 1),
		checkRange("list_limit", w.ListLimit, 1, maxListLimit),
		w.validateMix(), w.validateValueSizes(), w.validateTTL(), w.validateBursts(),
	)
}

func (w *Workload) validateMix() error {
	var err error
	total := 0.0
	for name, share := range w.Mix {
		err = errors.Join(err, checkChoice("mix operation", name, operationNames[:]...), checkRange("mix."+name, share, 0, 1e9))
		total += share
	}
	if err == nil && total == 0 {
		return errors.New("mix has no operation with a share above 0")
	}
	return err
}

func (w *Workload) validateValueSizes() error {
	var err error
	total := 0.0
	for i, bucket := range w.ValueSizes {
		prefix := fmt.Sprintf("value_sizes[%d].", i)
		err = errors.Join(err,
			checkRange(prefix+"weight", bucket.Weight, 0, 1e9),
			checkRange(prefix+"min_bytes", bucket.MinBytes, 0, maxValueBytes),
			checkRange(prefix+"max_bytes", bucket.MaxBytes, bucket.MinBytes, maxValueBytes))
		total += bucket.Weight
	}
	if err == nil && total == 0 {
		return errors.New("value_sizes has no bucket with a weight above 0")
	}
	return err
}

func (w *Workload) validateTTL() error {
	if err := checkRange("ttl_fraction", w.TTLFraction, 0, 1); err != nil || w.TTLFraction == 0 {
		return err
	}
	if len(w.TTLSeconds) != 2 {
		return fmt.Errorf("ttl_seconds is %v; expected [minimum, maximum]", w.TTLSeconds)
	}
	return errors.Join(
		checkRange("ttl_seconds[0]", w.TTLSeconds[0], 1, maxTTLSeconds),
		checkRange("ttl_seconds[1]", w.TTLSeconds[1], w.TTLSeconds[0], maxTTLSeconds))
}

func (w *Workload) validateBursts() error {
	var err error
	for i, burst := range w.Bursts {
		prefix := fmt.Sprintf("bursts[%d].", i)
		err = errors.Join(err,
			checkRange(prefix+"at_fraction", burst.AtFraction, 0, 1),
			checkRange(prefix+"length_fraction", burst.LengthFraction, 0, 1),
			checkRange(prefix+"rate_multiplier", burst.RateMultiplier, 0, 1000),
			checkChoice(prefix+"operation", burst.Operation, append([]string{allOperations}, operationNames[:]...)...))
	}
	return err
}

func checkRange[T ~int | ~int64 | ~float64](name string, actual, minimum, maximum T) error {
	if actual >= minimum && actual <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v; expected %v to %v", name, actual, minimum, maximum)
}

func checkChoice(name, actual string, choices ...string) error {
	if slices.Contains(choices, actual) {
		return nil
	}
	return fmt.Errorf("%s is %q; expected one of %q", name, actual, choices)
}
