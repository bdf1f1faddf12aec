// Package economytest runs the state machines of several regions in memory and in virtual time, for the tests of
// package economy and of its modules. A test writes requests in the protobuf text format, which pass through the
// API's translation, so this package may import the API's schema and the layers above the state machine. Only tests
// may import it.
package economytest
