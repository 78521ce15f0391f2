// Command fill-cluster stores the keys of a `certkv bench` workload with derived_values in a new cluster, without puts.
// docs/scale.md has the whole sequence. The cluster's address and admin token are in CERTKV_ENDPOINTS and
// CERTKV_ADMIN_TOKEN.
//
//	fill-cluster prepare PLAN_DIRECTORY WORKLOAD                    running cluster: create the tenants, balance the routes
//	fill-cluster export PLAN_DIRECTORY DATA_DIRECTORY               stopped cluster: add the map, if a node has the root group
//	fill-cluster fill PLAN_DIRECTORY DATA_DIRECTORY CREDENTIALS     stopped cluster: fill the nodes of this host
//	fill-cluster check PLAN_DIRECTORY                               running cluster, before any write: compare it with the plan
//
// DATA_DIRECTORY has a subdirectory NAME for each node of the host, and the directory CREDENTIALS a file NAME.json.
// fill can be repeated after an interruption.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/discovery"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

func main() {
	if err := runCommand(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	isCommand := func(name string, operandCount int) bool {
		return len(arguments) == 1+operandCount && arguments[0] == name
	}
	switch {
	case isCommand("prepare", 2):
		return prepareCluster(ctx, arguments[1], arguments[2])
	case isCommand("export", 2):
		return exportMap(arguments[1], arguments[2])
	case isCommand("fill", 3):
		return fillHost(arguments[1], arguments[2], arguments[3])
	case isCommand("check", 1):
		return checkCluster(ctx, arguments[1])
	}
	return fmt.Errorf("arguments are %q, expected prepare PLAN_DIRECTORY WORKLOAD, export PLAN_DIRECTORY DATA_DIRECTORY, "+
		"fill PLAN_DIRECTORY DATA_DIRECTORY CREDENTIALS or check PLAN_DIRECTORY", arguments)
}

func connectAdmin() (*admin.Client, error) {
	endpoints, token := os.Getenv(discovery.EndpointsVariable), os.Getenv(discovery.AdminTokenVariable)
	if endpoints == "" || token == "" {
		return nil, errors.New(discovery.EndpointsVariable + " or " + discovery.AdminTokenVariable + " is empty, expected both")
	}
	return admin.New(client.Config{Endpoints: strings.Split(endpoints, ","), Token: token})
}

// fillHost depends only on the plan and on each group's fingerprint key, so hosts need no coordination.
func fillHost(planDirectory, dataDirectory, credentialsDirectory string) error {
	p, err := loadPlan(planDirectory)
	if err == nil {
		err = p.loadMap(planDirectory)
	}
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(dataDirectory)
	if err != nil {
		return err
	}
	err = runParallel(len(entries), runtime.GOMAXPROCS(0), func(index int) error {
		name := entries[index].Name()
		node, err := credentials.LoadNode(filepath.Join(credentialsDirectory, name+".json"))
		if err != nil || node.Identity.Role != credentials.RoleStorage {
			return err
		}
		return p.fillStorageNode(filepath.Join(dataDirectory, name), node.Identity)
	})
	if err != nil {
		return err
	}
	for _, groupID := range p.clusterMap.ListIndexGroups() {
		for _, path := range findStores(dataDirectory, groupID) {
			if err := p.fillReplica(path, groupID); err != nil {
				return fmt.Errorf("fill store=%s: %w", path, err)
			}
		}
	}
	return nil
}

func findStores(dataDirectory string, groupID uint32) []string {
	paths, _ := filepath.Glob(filepath.Join(dataDirectory, "*", "replicas", "state", fmt.Sprintf("%d-*", groupID)))
	return paths
}

// runParallel starts no task after the first error.
func runParallel(taskCount, concurrency int, task func(index int) error) error {
	tasks, ctx := errgroup.WithContext(context.Background())
	tasks.SetLimit(concurrency)
	for index := 0; index < taskCount && ctx.Err() == nil; index++ {
		tasks.Go(func() error { return task(index) })
	}
	return tasks.Wait()
}
