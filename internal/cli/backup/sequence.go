package backup

import "iter"

func iterateSlice[Element any](elements []Element) iter.Seq2[Element, error] {
	return func(yield func(Element, error) bool) {
		for _, element := range elements {
			if !yield(element, nil) {
				return
			}
		}
	}
}

func flattenGroups[Element any](groups iter.Seq2[[]Element, error]) iter.Seq2[Element, error] {
	return func(yield func(Element, error) bool) {
		for group, err := range groups {
			if err != nil {
				yield(*new(Element), err)
				return
			}
			for _, element := range group {
				if !yield(element, nil) {
					return
				}
			}
		}
	}
}

// groupElements ends each group once its weight has reached maxWeight.
func groupElements[Element any](elements iter.Seq2[Element, error], maxWeight int64, getWeight func(Element) int64) iter.Seq2[[]Element, error] {
	return func(yield func([]Element, error) bool) {
		var group []Element
		var weight int64
		for element, err := range elements {
			if err != nil {
				yield(nil, err)
				return
			}
			if group, weight = append(group, element), weight+getWeight(element); weight >= maxWeight {
				if !yield(group, nil) {
					return
				}
				group, weight = nil, 0
			}
		}
		yield(group, nil)
	}
}
