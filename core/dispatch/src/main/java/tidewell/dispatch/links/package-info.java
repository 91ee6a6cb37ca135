/**
 * The links of units and makers' clouds to this replica: who may speak for which slot, and the commands that go
 * down them.
 */
package tidewell.dispatch.links;
