// Package architecture tests the import and determinism rules of docs/architecture.md.
package architecture
