package gateway

import (
	"net/http"
	"time"
)

// Input is the connection from which a request is read.
type Input interface {
	// GetArrivalTime returns a time before the arrival of the bytes read so far. They may have waited in the kernel.
	GetArrivalTime() time.Time
}

// UseInput makes the operation's writes count their time from the arrival of the request on input.
func (o *Operation) UseInput(input Input) { o.input = input }

// limitWriteDeadline is called between the reading of a request and its first write.
func (o *Operation) limitWriteDeadline() error {
	if o.input == nil {
		return nil
	}
	deadline, err := getWriteDeadline(o.input.GetArrivalTime())
	if deadline.Before(o.deadline) {
		o.deadline = deadline
	}
	o.input = nil
	return err
}

// getWriteDeadline returns the time after which a write must not take effect, and refuses it if that has passed.
// By then its client may have given up, repeated it elsewhere and overwritten it.
func getWriteDeadline(arrivalTime time.Time) (deadline time.Time, err error) {
	if age := time.Since(arrivalTime); age >= answerTimeout {
		err = Errorf(http.StatusServiceUnavailable, "request_expired",
			"the request did not take effect: it waited up to %s in the gateway; the limit is %s", age.Round(time.Millisecond), answerTimeout)
	}
	return arrivalTime.Add(answerTimeout), err
}
