/** The operator's steps of a drill on many machines, a command for each. */
package tidewell.drill.operate;
