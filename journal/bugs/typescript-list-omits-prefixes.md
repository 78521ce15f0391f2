# TypeScript's `list` yields no common prefixes (no defect)

- **Found by:** an independent model tester of the clients.
- **Symptom:** With a `delimiter`, `list` yields only the keys without it, while Go's `List` also yields the prefixes.
- **Decision:** The behavior stays. `ListOptions.delimiter` of 77eb4b2 documents it: "Omits the keys that contain this after the prefix. listPage returns their common prefixes instead."
  A caller that gets or deletes each yielded key would otherwise act on prefixes. The README and the comment on `list` now say the same.
