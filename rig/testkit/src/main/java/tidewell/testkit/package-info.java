/** Stand-ins for the protocol's ports, for the tests of several modules. */
package tidewell.testkit;
