/** Scores a drill's history, and draws its report. */
package tidewell.checker;
