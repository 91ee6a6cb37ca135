# The lab as a gate
