package clustermap

// GetGroupCell returns the cell of the index group's preferred leader, or 0 if it has none.
func (m *Map) GetGroupCell(groupID uint32) uint32 {
	return m.Nodes[m.Groups[groupID].GetPreferredLeader()].GetCellId()
}

// FindTenantCell reports false unless all of the tenant's keys are in one cell.
func (m *Map) FindTenantCell(tenantID uint64) (cellID uint32, ok bool) {
	for _, groupID := range m.ListTenantGroups(tenantID) {
		if ok && m.GetGroupCell(groupID) != cellID {
			return 0, false
		}
		cellID, ok = m.GetGroupCell(groupID), true
	}
	return cellID, ok
}
