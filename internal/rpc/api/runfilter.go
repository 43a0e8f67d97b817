package api

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// RunFilter selects runs by their group and labels. Its zero value selects all.
type RunFilter struct {
	Group string
	// Labels has pairs of a key and a value, all of which a run must have.
	Labels [][2]string
}

// ParseRunFilter reads the query of GET /v1/runs.
func ParseRunFilter(query url.Values) (RunFilter, error) {
	filter := RunFilter{Group: query.Get("group")}
	for _, text := range query["label"] {
		if err := filter.AddLabel(text); err != nil {
			return filter, fmt.Errorf("label %.50q: %w", text, err)
		}
	}
	return filter, nil
}

// AddLabel takes KEY=VALUE.
func (filter *RunFilter) AddLabel(text string) error {
	key, value, hasValue := strings.Cut(text, "=")
	if !hasValue {
		return errors.New("expected KEY=VALUE")
	}
	filter.Labels = append(filter.Labels, [2]string{key, value})
	return nil
}

// EncodeQuery is the inverse of ParseRunFilter.
func (filter *RunFilter) EncodeQuery() string {
	query := url.Values{}
	if filter.Group != "" {
		query.Set("group", filter.Group)
	}
	for _, label := range filter.Labels {
		query.Add("label", label[0]+"="+label[1])
	}
	return query.Encode()
}

// Matches reports whether the filter selects a run with this group and these labels.
func (filter *RunFilter) Matches(group string, labels map[string]string) bool {
	isMissing := func(label [2]string) bool {
		value, exists := labels[label[0]]
		return !exists || value != label[1]
	}
	return (filter.Group == "" || filter.Group == group) && !slices.ContainsFunc(filter.Labels, isMissing)
}
