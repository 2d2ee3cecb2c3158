// Package hosttuning holds what only helps many nodes that share one host. Nothing here changes a
// message or a promise. Each mechanism states its gain, by default at 300 processes, and names its journal entry.
package hosttuning
