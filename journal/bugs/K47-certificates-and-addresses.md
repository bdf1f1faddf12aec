# K47: renewing certificates and changing addresses

Found by a model reading the list of faults. Closed: these are features that nothing promises. The manual says to back up `authority/` and that certificates last ten years, and `replace-node` gives a machine another address.
