# Rehearsing before a node starts

A node steers a throwaway cluster before it opens its ports, unless a pool waits for it. Its figures are being measured.
