/** The grid operator's side: everything here reaches a cluster through its public interface alone. */
package tidewell.drill.client;
