/** The pool replicas that a node hosts, each on a thread of its own. */
package tidewell.node.pool;
