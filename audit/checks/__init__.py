"""The promises, each as a function of a history."""
