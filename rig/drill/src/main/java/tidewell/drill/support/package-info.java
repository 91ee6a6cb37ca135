/** Time, files and failures, as every part of a drill uses them. */
package tidewell.drill.support;
