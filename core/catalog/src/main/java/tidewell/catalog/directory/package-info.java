/** The catalog's contents at one version, and its copies on disk. */
package tidewell.catalog.directory;
