package clustermap

import "fmt"

// CheckFeatureLevel refuses a release that lacks commands or formats which the cluster may already use.
func (m *Map) CheckFeatureLevel(release string, maxFeatureLevel uint32) error {
	if level := m.Settings.GetFeatureLevel(); maxFeatureLevel < level {
		return fmt.Errorf("the cluster has feature level %d, and release %q supports only %d; upgrade this node", level, release, maxFeatureLevel)
	}
	return nil
}
