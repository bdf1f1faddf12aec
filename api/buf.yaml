version: v2
lint:
  use:
    - STANDARD
  except:
    # The batch stream and the unary calls share their messages.
    - RPC_REQUEST_RESPONSE_UNIQUE
    - RPC_REQUEST_STANDARD_NAME
    - RPC_RESPONSE_STANDARD_NAME
