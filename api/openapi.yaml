# The parts of the OpenAPI document that the schema does not determine.
openapiOptions:
  file:
    - file: sunreach/v1/admin_service.proto
      option:
        info:
          title: Sunreach
          version: v1
          description: >-
            The HTTP/JSON API of Sunreach. 64-bit integers are strings in responses. A stream is one JSON object per line.
        securityDefinitions:
          security:
            bearer: {type: TYPE_API_KEY, in: IN_HEADER, name: Authorization, description: "Bearer TOKEN"}
        security:
          - securityRequirement: {bearer: {}}
        responses:
          default:
            description: Any other outcome, with error.code.
            schema: {jsonSchema: {ref: .sunreach.v1.WriteResponse}}
  method:
    - method: sunreach.v1.EconomyService.Write
      option:
        parameters:
          headers:
            - {name: Idempotency-Key, type: STRING, description: An alternative to the body's idempotency_key.}
        responses:
          "202":
            description: OUTCOME_PENDING. Send the request again with the same key.
            schema: {jsonSchema: {ref: .sunreach.v1.WriteResponse}}
