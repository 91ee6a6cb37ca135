/** {@code tidewell conformance}: plays a cluster to one maker's agent, and names each rule that the agent breaks. */
package tidewell.simulator.conformance;
