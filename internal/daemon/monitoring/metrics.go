package monitoring

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// statusCollector exports each numeric field of one status as the metric pkgswarm_ROLE_FIELD.
type statusCollector []Field

// Describe sends nothing, because the metrics depend on the role.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	prefix := "pkgswarm_"
	for _, field := range c {
		if field.Name == "role" {
			prefix = fmt.Sprint(prefix, field.Value, "_")
		}
	}
	for _, field := range c {
		name, labelName, _ := strings.Cut(prefix+field.Name, "_by_")
		valueType := prometheus.GaugeValue
		if field.IsCounter() {
			name, valueType = strings.TrimSuffix(name, "_total")+"_total", prometheus.CounterValue
		} else if base, isTime := strings.CutSuffix(name, "_time"); isTime {
			name = base + "_timestamp_seconds"
		}
		sendMetric := func(value any, labels prometheus.Labels) {
			if number, ok := convertToNumber(value); ok {
				help := "The field " + field.Name + " of pkgswarm status."
				metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), valueType, number)
			}
		}
		sendMetric(field.Value, nil)
		labeledValues, _ := field.Value.(map[string]any)
		for labelValue, value := range labeledValues {
			sendMetric(value, prometheus.Labels{labelName: labelValue})
		}
	}
}

// convertToNumber maps a boolean to 0 or 1, an array to its length, and a time to Unix seconds.
func convertToNumber(value any) (float64, bool) {
	switch value := value.(type) {
	case json.Number:
		number, err := value.Float64()
		return number, err == nil
	case bool:
		if value {
			return 1, true
		}
		return 0, true
	case []any:
		return float64(len(value)), true
	case string:
		instant, err := time.Parse(time.RFC3339, value)
		return float64(instant.Unix()), err == nil && !instant.IsZero()
	default:
		return 0, false
	}
}
