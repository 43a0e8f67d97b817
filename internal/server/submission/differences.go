package submission

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/world/provenance"
)

// difference is one changed setting.
type difference struct {
	// path names the field of pb.RunSpec, and text begins with its name in a scenario.
	path, text string
}

// scenarioNames has the fields whose path is no scenario key.
var scenarioNames = map[string]string{
	"reused_run": "the origin for from.reuse", "model.hedge_budget": "model.hedging.budget",
	"model.prediction_budget":   "model.prediction.budget",
	"model.has_no_side_effects": "model.prediction.no_side_effects",
}

const absentValue = "none"

func listDifferences(saved, submitted *pb.RunSpec) (differences []difference) {
	for _, text := range compareEntries("param_changes at step ", indexParams(saved), indexParams(submitted)) {
		differences = append(differences, difference{"param_changes", text})
	}
	if before, after := saved.GetModel(), submitted.GetModel(); !slices.Equal(before.GetUrls(), after.GetUrls()) {
		text := formatChange("model.urls", provenance.FormatURLs(before), provenance.FormatURLs(after))
		differences = append(differences, difference{"model.urls", text})
	}
	return append(compareFields("", saved.ProtoReflect(), submitted.ProtoReflect()), differences...)
}

// compareFields omits param_changes, the URLs, highest_max_skew, which no scenario has, and the origin,
// for which the digest of the agents decides.
func compareFields(prefix string, saved, submitted protoreflect.Message) (differences []difference) {
	fields := saved.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		path, before, after := prefix+string(field.Name()), saved.Get(field), submitted.Get(field)
		name := cmp.Or(scenarioNames[path], path)
		switch {
		case before.Equal(after) || path == "param_changes" || path == "model.urls" || path == "origin",
			path == "highest_max_skew":
		case field.IsMap():
			for _, text := range compareEntries(name+".", formatMap(field, before), formatMap(field, after)) {
				differences = append(differences, difference{path, text})
			}
		case field.IsList() && field.Kind() != protoreflect.StringKind:
			differences = append(differences, difference{path, name + " changed"})
		case field.IsList():
			text := formatChange(name, formatList(before), formatList(after))
			differences = append(differences, difference{path, text})
		case field.Message() != nil && field.Message().Name() != "Duration":
			differences = append(differences, compareFields(path+".", before.Message(), after.Message())...)
		default:
			text := formatChange(name, formatSetting(field, before), formatSetting(field, after))
			differences = append(differences, difference{path, text})
		}
	}
	return differences
}

func formatChange(name, before, after string) string {
	return fmt.Sprintf("%s changed from %.1100s to %.1100s", name, before, after)
}

// compareEntries takes formatted values, none of which is empty.
func compareEntries[Key cmp.Ordered](prefix string, before, after map[Key]string) (texts []string) {
	union := maps.Clone(before)
	maps.Copy(union, after)
	for _, key := range slices.Sorted(maps.Keys(union)) {
		if before[key] != after[key] {
			texts = append(texts, formatChange(prefix+fmt.Sprint(key),
				cmp.Or(before[key], absentValue), cmp.Or(after[key], absentValue)))
		}
	}
	return texts
}

func indexParams(spec *pb.RunSpec) map[int32]string {
	paramsByStep := map[int32]string{}
	for _, change := range spec.GetParamChanges() {
		paramsByStep[change.GetStep()] = cmp.Or(change.GetParams(), "null")
	}
	return paramsByStep
}

func formatMap(field protoreflect.FieldDescriptor, value protoreflect.Value) map[string]string {
	entries := map[string]string{}
	value.Map().Range(func(key protoreflect.MapKey, element protoreflect.Value) bool {
		entries[key.String()] = formatSetting(field.MapValue(), element)
		return true
	})
	return entries
}

func formatList(value protoreflect.Value) string {
	var elements []string
	for index := range value.List().Len() {
		elements = append(elements, value.List().Get(index).String())
	}
	return fmt.Sprintf("%q", elements)
}

func formatSetting(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch field.Kind() {
	case protoreflect.StringKind, protoreflect.BytesKind:
		return fmt.Sprintf("%.200q", value.Interface())
	case protoreflect.EnumKind:
		// The names share a prefix, which the zero value follows with one word.
		values := field.Enum().Values()
		prefixLength := strings.LastIndexByte(string(values.Get(0).Name()), '_') + 1
		return strings.ToLower(string(values.ByNumber(value.Enum()).Name())[prefixLength:])
	case protoreflect.DoubleKind:
		return formatAmount(value.Float())
	case protoreflect.MessageKind:
		return value.Message().Interface().(*durationpb.Duration).AsDuration().String()
	default:
		return value.String()
	}
}
