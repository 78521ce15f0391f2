// Package planted shows that the fault tests can fail. It builds certkv with one defect at a time,
// through `go build -overlay`, and expects a scenario to report the promise that the defect breaks.
// The defects exist only in this package's test files, never in the product's source or binary.
package planted
