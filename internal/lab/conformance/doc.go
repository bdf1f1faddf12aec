// Package conformance runs one set of cases against every client, on a real world with faults.
//
// By default it tests only the Go client. With -all-clients it also installs
// each package outside the checkout, runs the purchase in its README, and runs
// the cases against it through the driver program in its conformance directory.
package conformance
