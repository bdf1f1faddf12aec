import {
  create,
  type DescMessage,
  fromJson,
  type JsonObject,
  type JsonValue,
  type MessageInitShape,
  type MessageShape,
  toJson,
} from "@bufbuild/protobuf";
import type { HttpCall } from "./transport.js";

/** An RPC's messages. A generated method descriptor has this shape. */
export interface Method<Input extends DescMessage, Output extends DescMessage> {
  localName: string;
  input: Input;
  output: Output;
}

/**
 * Maps request to a route such as "GET /v1/players/{player}". Fields that the path does not take become the query
 * string of a GET, or the body of a POST.
 */
export function buildCall<Input extends DescMessage>(
  route: string,
  schema: Input,
  request: MessageInitShape<Input>,
): Pick<HttpCall, "path" | "body"> & { message: JsonObject } {
  const [verb, template = ""] = route.split(" ");
  const message = toJson(schema, create(schema, request), { useProtoFieldName: true }) as JsonObject;
  const fields = { ...message };
  const path = template.replace(/\{(\w+)\}/g, (_, name: string) => {
    const value = fields[name];
    // A URL parser would resolve the last two as relative path segments.
    if (value === undefined || value === "." || value === "..") {
      throw new TypeError(`${name}=${JSON.stringify(value)} is missing, or cannot be part of a URL path`);
    }
    delete fields[name];
    return encodeURIComponent(String(value));
  });
  if (verb === "POST") {
    return { path, body: fields, message };
  }
  const query = new URLSearchParams(
    Object.entries(fields).flatMap(([name, value]) => [value].flat().map((element) => [name, String(element)])),
  ).toString();
  return { path: query ? `${path}?${query}` : path, message };
}

/** Decodes a response, which a newer node may have given more fields. */
export function parseResponse<Output extends DescMessage>(schema: Output, json: JsonValue): MessageShape<Output> {
  return fromJson(schema, json, { ignoreUnknownFields: true });
}
