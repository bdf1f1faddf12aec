package main

import (
	"fmt"
	"os"
	"slices"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/compiler/protogen"
)

// route is an RPC that the client calls over HTTP.
type route struct {
	method *protogen.Method
	rule   httpRule
}

type httpRule struct{ Selector, Get, Post string }

// loadRoutes omits the operators' service, and SendBatch, whose envelope the client builds from encoded elements.
func loadRoutes(plugin *protogen.Plugin, rulesPath string) ([]route, error) {
	var config struct{ HTTP struct{ Rules []httpRule } }
	text, err := os.ReadFile(rulesPath)
	if err == nil {
		err = yaml.Unmarshal(text, &config)
	}
	if err != nil {
		return nil, fmt.Errorf("http_rules=%q: %w", rulesPath, err)
	}
	var routes []route
	for _, file := range plugin.Files {
		for _, service := range file.Services {
			for _, method := range service.Methods {
				index := slices.IndexFunc(config.HTTP.Rules, func(rule httpRule) bool { return rule.Selector == string(method.Desc.FullName()) })
				if index >= 0 && service.GoName != "AdminService" && method.GoName != "SendBatch" {
					routes = append(routes, route{method, config.HTTP.Rules[index]})
				}
			}
		}
	}
	return routes, nil
}

// formatQueryField returns the C# literal of the field of ReadRequest that carries method in a batch.
func formatQueryField(plugin *protogen.Plugin, method *protogen.Method) string {
	for _, message := range plugin.FilesByPath["sunreach/v1/read.proto"].Messages {
		for _, field := range message.Fields {
			if message.Desc.Name() == "ReadRequest" && field.GoName == method.GoName {
				return fmt.Sprintf("%q", field.Desc.Name())
			}
		}
	}
	return "null"
}

func generateRoutes(plugin *protogen.Plugin, routes []route) {
	output := createFile(plugin, "methods")
	output.P("using System;\nusing System.Net.Http;\nusing System.Threading;\nusing System.Threading.Tasks;\nusing Sunreach.V1;\n")
	output.P("namespace Sunreach\n{\n    internal sealed partial class Route\n    {")
	for _, route := range routes {
		verb := "Get"
		if route.rule.Post != "" {
			verb = "Post"
		}
		fields := route.method.Input.Desc.Fields()
		output.P(fmt.Sprintf("        internal static readonly Route %s = new Route(HttpMethod.%s, %q, %s, takesToken: %t);",
			route.method.GoName, verb, route.rule.Get+route.rule.Post, formatQueryField(plugin, route.method),
			fields.ByName("consistency_token") != nil))
	}
	output.P("    }\n\n    public partial class Session\n    {")
	for _, route := range routes {
		if method := route.method; !method.Desc.IsStreamingServer() && method.GoName != "Write" {
			printSummary(output, "        ", method.Comments)
			output.P("        public Task<", method.Output.Desc.Name(), "> ", method.GoName, "Async(", method.Input.Desc.Name(),
				" request, TimeSpan? timeout = null, CancellationToken cancellationToken = default) =>")
			output.P("            ReadAsync(Route.", method.GoName, ", request, Codecs.", method.Output.Desc.Name(), ", timeout, cancellationToken);")
		}
	}
	output.P("    }\n}")
}
